package consensus

import (
	"context"
	"errors"
	"io"
)

// Engine runs a server's groups.
type Engine struct{}

// Group is this server's replica of one Raft group.
type Group struct{}

// Open recovers the log and starts the engine.
func Open(Config) (*Engine, error) { return nil, errors.ErrUnsupported }

// Add starts a replica.
func (*Engine) Add(GroupID, []NodeID, Machine) (*Group, error) { return nil, errors.ErrUnsupported }

// Drop forgets a replica that has left its group.
func (*Engine) Drop(GroupID) error { return errors.ErrUnsupported }

// Receive takes a frame from a peer.
func (*Engine) Receive(NodeID, []byte) {}

// ServeStream takes a bulk stream from a peer.
func (*Engine) ServeStream(NodeID, io.ReadWriteCloser) {}

// Close stops the engine.
func (*Engine) Close() error { return errors.ErrUnsupported }

// Notify says that the machine has something to propose.
func (*Group) Notify() {}

// Barrier waits until a local read is linearizable.
func (*Group) Barrier(context.Context) error { return errors.ErrUnsupported }

// Transfer hands leadership over.
func (*Group) Transfer(NodeID) {}

// Status describes the group.
func (*Group) Status() Status { return Status{} }

// AddLearner adds a replica that does not vote.
func (*Group) AddLearner(context.Context, NodeID) error { return errors.ErrUnsupported }

// Promote makes a learner a voter.
func (*Group) Promote(context.Context, NodeID) error { return errors.ErrUnsupported }

// Remove takes a replica out of the group.
func (*Group) Remove(context.Context, NodeID) error { return errors.ErrUnsupported }
