package roster

import "github.com/tessel-freight/tessel/internal/mesh"

// The mesh's channels, each named for the message that it carries.
const (
	RaftChannel mesh.Channel = iota + 1
	AskChannel
	ReplyChannel
	ForwardChannel
	ReturnChannel
	// WakeChannel carries a subject's id.
	WakeChannel
	MapChannel
	// These two carry a nonce, there and back.
	RollCallChannel
	PresentChannel
)
