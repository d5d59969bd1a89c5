//go:build long && linux

package blackbox

import "slices"

func (j *judgement) history() {
	for _, r := range j.Rereads {
		j.holds(r.Refusal == "" && len(r.Entries) > 0, "old entries can be read", "%+v", r)
		for i, e := range r.Entries {
			j.holds(e.Position == r.After+uint64(i+1) && j.isSaved(e), "old entries read the same", "%+v through %s, against %v", e, r.Via, j.at(e.Subject, e.Position))
		}
	}
	j.holds(len(j.Unverified) == 0, "every journal verifies", "%q", j.Unverified)
	for _, s := range j.BackupStatuses {
		j.holds(s.Reported || s.Start-s.BackedUp <= staleBackup+j.ClockSkew, "a stale backup is reported", "%+v", s)
	}
}

// restoreReport compares what the restore printed with how much of each earlier journal the restored site shares.
func (j *judgement) restoreReport(kept map[string]uint64) {
	r := j.Restored
	var total, earlier uint64
	for subject, position := range kept {
		total, earlier = total+position, earlier+r.Earlier[subject].Description.Position
		j.holds(position >= r.SavedBefore[subject], "a restore keeps all from before the time that it gives", "%s has %d of %d", subject, position, r.SavedBefore[subject])
	}
	j.holds(r.Entries == total || r.Entries > total && *ballast > 0, "a restore counts its entries", "it said %d, and kept %d", r.Entries, total)
	later := r.Entries + r.Lost
	j.holds(later >= r.KnownLater && (later <= earlier || *ballast > 0), "a restore counts what it lost", "it said %d and %d, against %d to %d", r.Entries, r.Lost, r.KnownLater, earlier)
	j.holds(r.Taken >= r.Promised, "a backup is as new as was promised", "it is of %v, and not %v", r.Taken, r.Promised)
	for _, retry := range r.DatedRetries {
		e := j.at(retry.Subject, retry.Receipt.Position).GetEntry()
		first := tagOf(e) == retry.Tag && e.GetPosition() <= kept[retry.Subject]
		inBackup := slices.ContainsFunc(j.handled[retry.Tag], ran)
		j.holds(first || !inBackup && retry.Receipt.Refusal.GetCode() == "superseded", "a dated retry does not run after a restore", "%+v", retry)
	}
}
