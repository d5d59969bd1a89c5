package shard

import (
	"cmp"
	"encoding/base64"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// upload appends a stretch of a tractor's chain, as far as the shard allows.
// It differs from other commands in that a denied one may have changed something.
func (m *Machine) upload(u *pb.Upload) *pb.Result {
	if refused := cmp.Or(checkUpload(u), m.confineUpload(u)); refused != nil {
		return refuse(refused)
	}
	var result *pb.Result
	var spared, tookIDs []uint64
	var quiet uint64
	var findings []*tesselv1.Report
	h, previous := m.head(u.Subject), chain.Hash{}
	copy(previous[:], u.PreviousHash)
	step := &pb.Step{Subject: u.Subject, PreviousHash: previous[:]}
	if !m.knowsEvidenceIn(h, u.Reports, nil) {
		return nil
	}
	mayWait := m.mayHoldBack(h)
	defer m.blind(h.position)()
	defer m.datingBy(u.Sent)()
	defer m.requests.sharingRows(h.subject)()
	for i, entry := range u.Entries {
		if u.Forbidden != nil && m.mightSave(h, m.listable(entry)) {
			return refuse(u.Forbidden.CloneVT())
		}
		before := h.position
		step.Entry = entry
		answer := m.step(step, mayWait)
		if answer.GetVerdict() == pb.Verdict_DUPLICATE {
			// It can lack only the receipt, which may be in another journal that some replicas can read and others cannot.
			m.history.lacks = nil
		}
		if lacks := m.history.lacks; lacks != nil {
			lacks[0].Count = uint32(len(u.Entries) - i)
			return nil
		}
		if answer.GetVerdict() != pb.Verdict_ACCEPTED {
			answer.SavedEntries, answer.Spared, answer.TookIds, answer.QuietMs = uint32(i), spared, tookIDs, quiet
			if answer.HeldBack || m.behindHeldBack(h, u, entry, answer.Verdict) {
				return answer
			}
			if !u.Anchored || slices.ContainsFunc(u.Entries[i:], func(raw []byte) bool { return m.listable(raw) == nil }) {
				return answer
			}
			if !m.knowsEvidenceIn(h, nil, u.Entries[i:]) {
				return nil
			}
			answer.Listed = true
			if m.follows(uploadsAreToldMore) {
				_, answer.ListedBefore = m.get(rejectedKey(h.subject, m.listable(entry), chain.Next(previous, entry)))
			}
			findings = m.reject(h, previous, u.Entries[i:], answer.Refusal.GetReason())
			result = answer
			break
		}
		result = cmp.Or(answer, result)
		saved := m.spare.entry.Last()
		if m.recovery.wasStale(h, saved) {
			quiet = staleQuiet(m.run(saved.Run).GetHost())
		}
		if m.requests.wasSpared(h, saved) {
			spared = append(spared, saved.Position)
		}
		// Most steps are new, under an id that was unknown, and need no second lookup.
		if m.follows(uploadsAreToldMore) && (h.position == before || m.spare.draft.request.row != nil) && m.tookID(h, saved) {
			tookIDs = append(tookIDs, saved.Position)
		}
		if h.position > before {
			previous = h.hash
		} else {
			previous = chain.Next(previous, entry)
		}
	}
	// A snapshot of rejected steps, or a report that is no longer news, needs no answer.
	if u.Snapshot != nil && m.maySnapshot(h, u) {
		_ = m.takeSnapshot(&pb.SaveSnapshot{Subject: u.Subject, Snapshot: u.Snapshot})
	}
	// A report that agrees with a finding goes first, since it has the answer.
	for _, report := range slices.Concat(u.Reports, findings) {
		m.dateKept(report.GetOutside())
		m.report(u.Subject, report)
	}
	if spared != nil || tookIDs != nil || quiet > 0 {
		result = cmp.Or(result, new(pb.Result))
		result.Spared, result.TookIds, result.QuietMs = spared, tookIDs, max(result.QuietMs, quiet)
	}
	return result
}

// mightSave is false for an entry that can only be a repeat, or be denied.
func (m *Machine) mightSave(h *head, entry *tesselv1.Entry) bool {
	return entry == nil || entry.Position > h.position && m.checkWriter(h, entry) == nil
}

func checkUpload(u *pb.Upload) *tesselv1.Refusal {
	if len(u.Entries) > 0 && len(u.PreviousHash) != len(chain.Hash{}) {
		return invalid("the previous hash has %d bytes", len(u.PreviousHash))
	}
	return checkSubject(u.Subject)
}

// report needs no room, since its sender has had its answer.
func (m *Machine) report(subject string, report *tesselv1.Report) {
	m.postNote(&pb.Post{Subject: subject, Item: &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: report}}})
}

// listable returns nil for an entry that this version cannot read, such as one of a later version.
func (a *applying) listable(raw []byte) *tesselv1.Entry {
	entry := new(tesselv1.Entry)
	if entry.UnmarshalVTUnsafe(raw) != nil || a.checkEntry(entry) != nil {
		return nil
	}
	return entry
}

// reject keeps entries beside the journal. It ends the runs that wrote them, so
// that no late copy of one can be accepted after all. It returns what their checks found.
func (m *Machine) reject(h *head, hash chain.Hash, entries [][]byte, reason string) (findings []*tesselv1.Report) {
	for _, raw := range entries {
		entry := m.listable(raw)
		previous := hash
		hash = chain.Next(hash, raw)
		if run := m.run(entry.Run); !run.GetEnded() && (run == nil || run.Host.IsTractor()) {
			m.runs.endRun(entry.Run, &pb.RunRow{Host: run.GetHost(), Ended: true}, "its steps were rejected")
		}
		key := rejectedKey(h.subject, entry, hash)
		if _, repeat := m.get(key); repeat || onlyBegins(entry) {
			continue
		}
		m.write(key, &tesselv1.RejectedStep{Entry: entry, Hash: hash[:], Reason: m.recovery.whyRejected(entry, reason)})
		h.RejectedSteps++
		if id := entry.Request.GetId(); id.GetName() != "" && m.follows(staleRequestsAreDated) && m.recovery.wasStale(h, entry) {
			m.put(staleRequestKey(h, id), nil)
		}
		m.noteGap(h, entry, previous)
		for _, change := range entry.Commitments {
			if finding := m.salvage(h, entry, change); finding != nil {
				findings = append(findings, finding)
			}
		}
	}
	m.save(h)
	return findings
}

// noteGap takes a run's releases for passed if a rejected entry follows one that a damaged spool has lost, which may have released them again.
// Only format 6 does that.
func (m *Machine) noteGap(h *head, entry *tesselv1.Entry, previous chain.Hash) {
	if !m.follows(rejectedStepsLeaveEvidence) || m.follows(handBacksNameReleases) || entry.Position <= h.position+1 {
		return
	}
	if _, listed := m.get(rejectedKey(h.subject, &tesselv1.Entry{Epoch: entry.Epoch, Position: entry.Position - 1}, previous)); listed {
		return
	}
	m.commitments.amendUnsettled(h, func(row *commitment.Record) bool {
		own := row.Commitment.Release.GetRun() == entry.Run
		if own {
			row.PassedRelease = row.Commitment.Release.Position
		}
		return own
	})
}

func rejectedKey(subject string, entry *tesselv1.Entry, hash chain.Hash) rowKey {
	return append(rejectedTable.of(subject).number(entry.Epoch).number(entry.Position), hash[:numberBytes]...)
}

// onlyBegins reports whether nothing would be lost with an entry.
func onlyBegins(e *tesselv1.Entry) bool {
	return e.Begin != nil && e.Request == nil && e.Takes == 0 && !changesLabels(e) && len(e.Events)+len(e.Commitments)+len(e.Messages)+len(e.Timers) == 0
}

// salvage keeps what a rejected step proves about a commitment, except for a check's finding, which it returns.
func (m *Machine) salvage(h *head, entry *tesselv1.Entry, change *tesselv1.CommitmentChange) (finding *tesselv1.Report) {
	row := m.commitments.find(h.subject, change.Id)
	if row == nil && change.GetOpen() == nil {
		row = m.commitments.recalled(h, change.Id)
	}
	if row == nil {
		// A history that was lost may have saved such a step, and started the action.
		if change.GetOpen() != nil && !m.recovery.predatesRestore(entry) && !m.recovery.wasStale(h, entry) {
			m.commitments.addRejected(h, change, entry)
		}
		return nil
	}
	m.dateRejected(row.Commitment, change.GetAccept())
	if m.follows(rejectedStepsLeaveEvidence) {
		if suspects := commitment.SuspectKeysAfter(row.Commitment, change); suspects != row.Commitment.SuspectKeys {
			row.Commitment.SuspectKeys = suspects
			m.commitments.amend(row)
		}
		if accepted := change.GetAccept(); accepted != nil {
			m.commitments.noteUnsavedWork(h, row, accepted.By, accepted.ReportBy.AsTime().UnixMilli())
		}
		if commitment.AcceptanceIsStale(row, change, m.wallUnixMS, m.format) {
			return nil
		}
	}
	if m.follows(findingsAreKept) {
		if change.NotBefore != nil && change.NotBefore.AsTime().UnixMilli() > m.wallUnixMS {
			m.report(h.subject, commitment.FromWait(change.Id, change.NotBefore))
		}
		finding = commitment.SalvageFinding(row.Commitment, change)
	}
	report, passed := commitment.Step{Entry: entry, FirstRules: !m.follows(commitmentsAreStrict), Format: m.format}.Salvage(row, change)
	if passed && m.follows(rejectedHandBacksAreExact) {
		row.PassedRelease = row.Commitment.Release.Position
		m.commitments.amend(row)
	}
	if report != nil {
		if !m.follows(rejectedHandBacksAreExact) {
			report.NotBefore = nil
		}
		m.report(h.subject, report)
	}
	return finding
}

func (v *view) listRejected(h *head, q *tesselv1.ListRejectedRequest) *pb.Answer {
	prefix := rejectedTable.of(h.subject)
	from, err := base64.RawURLEncoding.AppendDecode(slices.Clone(prefix), []byte(q.PageToken))
	if size := len(from) - len(prefix); err != nil || size != 0 && size != 3*numberBytes {
		return Refused(invalid("the page token is not from this list"))
	}
	list, room := new(tesselv1.RejectedPage), pageOf(q.Limit)
	v.scan(from, prefix.end(), func(key, value []byte) bool {
		if !gather(&room, &list.Steps, decode[tesselv1.RejectedStep](value)) {
			list.NextPageToken = base64.RawURLEncoding.EncodeToString(key[len(prefix):])
		}
		return list.NextPageToken == ""
	})
	return &pb.Answer{Answer: &pb.Answer_Rejected{Rejected: list}}
}
