package reply

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Provisional returns a copy of a receipt, for a step that only a tractor has.
func Provisional(receipt *tesselv1.Receipt, run uint64) *tesselv1.Receipt {
	receipt = receipt.CloneVT()
	receipt.ProvisionalRun = cmp.Or(receipt.ProvisionalRun, run)
	if receipt.Status == tesselv1.Status_SAVED {
		receipt.Status = tesselv1.Status_PROVISIONAL
	}
	return receipt
}
