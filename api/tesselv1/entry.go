package tesselv1

// Receipt is the answer to the request that a saved entry handled.
func (e *Entry) Receipt() *Receipt {
	both := new(struct {
		receipt Receipt
		first   [1]string
	})
	receipt := &both.receipt
	receipt.Status, receipt.Position, receipt.Epoch, receipt.Data = Status_SAVED, e.Position, e.Epoch, e.Request.GetData()
	if refused := e.Request.GetRefusal(); refused != nil {
		receipt.Status, receipt.Refusal = Status_REFUSED, refused
	}
	for _, change := range e.Commitments {
		if change.GetOpen() == nil {
			continue
		}
		if receipt.Commitments == nil {
			receipt.Commitments = both.first[:0]
		}
		receipt.Commitments = append(receipt.Commitments, change.Id)
	}
	return receipt
}

// Settled reports whether a commitment in this state can never change it again.
func (s CommitmentState) Settled() bool {
	return s == CommitmentState_FULFILLED || s == CommitmentState_CANCELLED
}

// IsTractor reports whether a host, which may be nil, is a tractor.
func (h *Host) IsTractor() bool { return h.GetClass() == HostClass_TRACTOR }

// Needs names the commitment, settled or not, that a host must know to take an item, or is empty.
func (i *InboxItem) Needs() string {
	if report := i.GetReport(); report != nil {
		return report.Commitment
	}
	return i.GetHandlerRetry().GetCommitment()
}
