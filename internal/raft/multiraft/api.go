// Package multiraft runs all of a server's Raft groups over one shared
// write-ahead log. It knows nothing of what the entries mean.
//
// Unlike plain Raft it does not trust a disk to remember: on every start a
// replica first asks the others how far the log went (see restart.go), so a
// server may return with an old, empty or damaged log. A group with witnesses
// can do that with one replica away (see seal.go). If two replicas may have
// forgotten together, it asks other servers too (see consult.go).
package multiraft

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// GroupID names a Raft group.
type GroupID uint32

// NodeID names a server. Zero means none.
type NodeID uint64

// MaxProposal is the largest entry, in bytes. The waiter of a larger one is abandoned.
const MaxProposal = 32 << 20

var (
	// ErrNotLeader says that this node does not lead the group, or stopped leading it.
	ErrNotLeader = errors.New("consensus: not the leader")
	// ErrClosed says that the engine was closed or has failed, or that the group was dropped.
	ErrClosed = errors.New("consensus: closed")
)

// Mark is a position in a group's log. A machine stores one atomically with
// its state. The zero Mark belongs to an empty machine.
type Mark struct {
	Index, Term uint64
	// Members is the group's membership at Index, opaque to the machine.
	Members []byte
}

// Entry is a committed proposal.
type Entry struct {
	Index uint64
	// Data is never modified or reused, so the machine may alias it.
	Data []byte
	// Waiter is set only on the node that proposed the entry.
	Waiter Waiter
	// Through is the mark of a machine that has applied this entry and no later one.
	Through Mark
	// Unproven says that a forced recovery keeps the entry, and does not know that it was committed.
	Unproven bool
}

// Waiter follows a proposal. Each one is either handed to Apply or abandoned, exactly once.
type Waiter interface {
	// Abandon says that the outcome is unknown. It must not block.
	Abandon()
}

// Leadership says who leads a group, as far as this node knows.
type Leadership struct {
	// Leader is zero when none is known.
	Leader NodeID
	Term   uint64
}

// Machine is the replicated state of one group.
//
// NextProposal, Led and Waiter.Abandon run on the loop that all groups share.
// They must be quick, and may call Notify, Transfer and Status but nothing
// that waits for the engine. Any method may be called before Add has returned.
type Machine interface {
	// Applied returns the mark of the current state.
	Applied() Mark
	// NextProposal returns the next entry to append, or nil if there is none.
	// After Group.Notify it is called, while this node leads and is ready to
	// write, until it returns nil. Ready means that everything from earlier
	// terms has been applied. The waiter may be nil. The entry must not begin with a zero byte. It may be put at
	// the start of room, which the machine must not keep.
	NextProposal(term uint64, room []byte) ([]byte, Waiter)
	// Apply takes committed, non-empty entries in order; there may be none, if
	// only the mark moves. Different groups apply in parallel. An error is fatal.
	Apply(entries []Entry, through Mark) error
	// Durable returns the applied index that would survive a power cut. It
	// may run at any time, and must be quick.
	Durable() uint64
	// Flush makes everything applied durable. It may take long, and may run
	// at the same time as any other method.
	Flush() error
	// Export streams a consistent copy, for a replica that is behind the
	// trimmed log. It may run at the same time as any other method.
	Export() (Mark, io.ReadCloser, error)
	// Import replaces the state with a copy, atomically and durably. It must
	// read to io.EOF first, and keep the old state after an error. It never
	// runs at the same time as Apply.
	Import(Mark, io.Reader) error
	// Led reports each change of leadership. It must not block.
	Led(Leadership)
}

// Transport carries messages between servers.
type Transport interface {
	// Send never blocks, and may drop the frame. It may append to it, but must not keep it.
	Send(to NodeID, frame []byte)
	// Dial opens a bulk stream, which the other side passes to ServeStream.
	// Close must unblock the stream's reads and writes. The stream may outlast a
	// short silence of its peer, and must fail after a long one.
	Dial(ctx context.Context, to NodeID) (io.ReadWriteCloser, error)
	// Silent is the process-level failure detector. It must be cheap.
	Silent(NodeID) bool
	// Suspect is a quicker one, which only starts elections. It holds of a node that is silent too.
	Suspect(NodeID) bool
	// Reassure asks that, for the next second at least, a node should suspect this one quickly if it stops.
	Reassure(id NodeID)
}

// Config sets up an Engine.
type Config struct {
	ID NodeID
	FS vfs.FS
	// Dir holds the write-ahead log.
	Dir       string
	Transport Transport
	Log       *slog.Logger
	// Fatal is called at most once, on a goroutine of its own, when the disk
	// or a machine has failed. The engine has stopped and should be closed.
	Fatal func(error)
	// LogBudget is how many bytes of log to keep before flushing machines and
	// trimming. Zero means 512 MiB.
	LogBudget int64
	// KeepsFormat6, if set, says that version 6 may still open the log. It must be cheap, and any goroutine may call it.
	KeepsFormat6 func() bool
	// MayPack, if set, says that every server can read packed proposals, for good. It must be cheap.
	MayPack func() bool
	// PacksAll has a leader pack whatever shrinks at all, however calm it is. That costs cores and gains little, so it is for tests. See journal/packed-proposals.md.
	PacksAll bool
	// Crowded, if set, says that other processes need the cores. Any goroutine may call it.
	Crowded func() bool
	// CopyRate is how many bytes a second the server's copies may move, in and out together. Zero means 64 MiB.
	// It does not bind a copy without which a group cannot save.
	CopyRate int
	// Full, if set, says that the disk has no room for more of a group. It must be cheap.
	Full func(GroupID) bool
	// Low, if set, says that the disk is full, though perhaps not for every group. It must be cheap. Spend then hears of all that is to be written.
	Low   func() bool
	Spend func(bytes int64)
	// Unused says that this server has never run a replica, on this disk or another. Without
	// it, a replica that finds no log takes that for a loss.
	Unused bool
	// Copied says that the disk is known to be a copy. Until they have caught up, its replicas and witnesses then vouch for as little as emptied ones.
	Copied bool
	// Restored says that this is the first run since the machines were given a Seed. Any later one may be on a copy of the disk.
	Restored bool
	// Servers, if set, lists every server of the site that may hold a replica. It must be cheap.
	Servers func() []NodeID
	// Spares, if set, says whether the site has any. It must be cheap.
	Spares func() Spares
	// Removed, if set, says that a server has left the site for good, though a group may still have it as a witness. It must be cheap.
	Removed func(NodeID) bool
	// Far, if set, says that a server should lead only if no other can. It must be cheap.
	Far func(NodeID) bool
	// Heir, if set, names the voter that should campaign first if a group's leader fails, or gives zero. Voters that disagree lose a turn.
	Heir func(GroupID) NodeID
	// Hung, if set, says that another server is heard, but can answer nothing since its disk hangs. It must be cheap.
	Hung func(NodeID) bool
	// KeepsLeading, if set, says that no successor could be elected, so this server should lead on though its disk stalls. It must be cheap.
	KeepsLeading func(GroupID) bool
	// HidesFork, if set, says that a server which is not among Servers could not yet tell that the group went on without it. It must be cheap.
	HidesFork func(GroupID) bool
	// Forcings, if set, counts a group's forced recoveries, which all its replicas may have forgotten.
	Forcings func(GroupID) uint64
	// ForcingsHeard, if set, is the most forced recoveries that any server which is heard has applied in a group. It must be cheap.
	ForcingsHeard func(GroupID) uint64
	// Thawing, if set, keeps this server from saving as a leader: it was frozen for so long that ForcingsHeard may be out of date, or is halting. The loop calls it in each pass.
	Thawing func() bool
	// Met, if set, says that this run has been told what a server knows of replaced copies of others. It must be cheap.
	Met func(NodeID) bool
}

// Status describes a group as this node sees it.
type Status struct {
	Leader           NodeID
	Term             uint64
	Voters, Learners []NodeID
	Witnesses        []NodeID
	Commit, Applied  uint64
	// MembersSaved is set on the leader once a quorum has flushed that the membership is committed.
	// Until then a restart may need the answer of a replica that was removed.
	MembersSaved bool
	// MayRevert is set on the leader while a restart could still go back to a membership with no witnesses or spares, or too few voters.
	MayRevert bool
	// UsesSpares is set on the leader while the group needs four servers to save.
	UsesSpares bool
	// Followers is set only on the leader, in order of ID.
	Followers []Follower
	// Recovering is true from a start until this replica provably holds
	// everything that it may have acknowledged before.
	Recovering bool
	// WaitingFor lists the servers whose answer or entries this replica needs before it takes part.
	// If every voter has answered, they are the witnesses that know of entries which no replica has.
	WaitingFor []NodeID
	// LostCopies lists the replicas that have lost what they held, if that keeps this one waiting.
	// A replica that holds nothing, and has heard of no other, lists itself.
	LostCopies []NodeID
	// AwaitsForce says that the group was forced to go on with under three voters, and that they have all restarted since.
	AwaitsForce bool
}

// Follower is the leader's view of another replica.
type Follower struct {
	ID NodeID
	// Match is the last index known to be flushed there.
	Match uint64
	// CaughtUp says that it is live, has finished recovering and keeps up with the log.
	CaughtUp bool
}
