package kind

import "bytes"

// A lookup is fulfilled by either answer, so no rule for cancelled commitments
// applies to it. Its settlement's data starts with which one it got.
const (
	keyUsed   = "used\n"
	keyClosed = "closed\n"
)

// KeyUsed is the result of a lookup whose key's action was carried out.
func KeyUsed(answer []byte) Result {
	return Result{Ending: Done, Data: append([]byte(keyUsed), answer...), Reason: "the action was carried out"}
}

// KeyClosed is the result of a lookup whose key's action never ran, and now cannot.
func KeyClosed(reason string) Result {
	return Result{Ending: Done, Data: []byte(keyClosed), Reason: reason}
}

// Found reads the data of such a result.
func Found(data []byte) (answer []byte, used, closed bool) {
	if answer, used = bytes.CutPrefix(data, []byte(keyUsed)); used {
		return answer, true, false
	}
	return nil, false, string(data) == keyClosed
}
