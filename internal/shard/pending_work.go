package shard

// pendingSort is one sort of work that a lost history may have done, and that a restore and an abandonment therefore make an echo.
type pendingSort struct {
	// index lists the subjects that have some, and mark marks one subject's.
	index rowKey
	mark  func(*head, reecho)
	// restore, if set, marks the whole shard's in a restore, in place of mark.
	restore func(reecho)
}

// pendingWork lists every sort, in the order of their indexes' keys, by which an abandonment's marking goes on.
func (rc *recovery) pendingWork() []pendingSort {
	none := func(reecho) {}
	return []pendingSort{
		{index: parkedTable.key(), mark: rc.parking.echoParked},
		// A backup may be of the first rules, which kept these among the alarms.
		{index: retryTable.key().tag(retryAlarm), mark: rc.echoRetriesOf, restore: rc.echoRetries},
		// A backup has these only if it was taken during a marking, which goes on after the restore.
		{index: unprovenTable.key(), mark: rc.cutUnproven, restore: none},
		// No tractor's chain outlasts a restore.
		{index: pendingTable.key(), mark: rc.echoPendingAshore, restore: func(again reecho) {
			rc.markAll(pendingTable.key(), rc.echoInbox, again)
			rc.markAll(pendingTable.key(), rc.echoUnsettled, again)
		}},
		{index: queueTable.key(), mark: rc.outboxes.echoOutbox},
		// A restore has marked these already, a page at a time.
		{index: timerTable.key(), mark: rc.schedule.echoTimers, restore: none},
	}
}

// markRestored marks all at once, since no replica runs yet.
func (rc *recovery) markRestored(again reecho) {
	for _, work := range rc.pendingWork() {
		if work.restore != nil {
			rc.writeBack(Everything)
			work.restore(again)
		} else {
			rc.markAll(work.index, work.mark, again)
		}
	}
}

func (rc *recovery) markAll(index rowKey, mark func(*head, reecho), again reecho) {
	rc.writeBack(Everything)
	for _, subject := range rc.subjectsIn(index) {
		mark(rc.head(subject), again)
		rc.heads.endCommand()
	}
}
