package gateway

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/vda5050/internal/protocol"
)

const (
	// freshFor is how long a state shows how its vehicle is now. An order to one that has just been cut off is lost, so this is short.
	freshFor = time.Second
	// requestGap is the least time between two requests for a vehicle's state.
	requestGap = 250 * time.Millisecond
	// messageExpiry is how long a broker may keep a message for a vehicle that is away.
	messageExpiry = 5 * time.Second
)

// vehicle is all that the gateway knows of one.
type vehicle struct {
	*gateway
	name    string
	journal journal

	// instantMu comes before mu.
	instantMu sync.Mutex

	mu sync.Mutex
	// address has no prefix until the vehicle is heard.
	address protocol.Address
	state   *protocol.State
	heardAt time.Time
	// outdated says why state no longer holds, if a will or a bad message has come since.
	outdated   string
	connection string
	// orders are those that it may have been sent, by their commitments' ids.
	orders map[string]*order
	// refusals has the tokens of the latest calls that were turned away, and lastRefusal the latest's reason.
	refusals    []string
	lastRefusal string
	lastCancel  lastCancel
	requestedAt time.Time
	warnedAt    time.Time
	// The next headerId of each topic.
	orderHeader, instantHeader uint32
	// changed, if anybody waits, is closed by the next change.
	changed chan struct{}
}

func newVehicle(g *gateway, name string) *vehicle {
	return &vehicle{gateway: g, name: name, journal: journal{gateway: g, subject: g.config.SubjectPrefix + name}, orders: map[string]*order{}}
}

func (v *vehicle) receiveState(prefix string, payload []byte) error {
	s, err := protocol.ParseState(v.name, payload)
	if err != nil {
		return err
	}
	v.metrics.states.Inc()
	v.mu.Lock()
	defer v.mu.Unlock()
	v.recordChanges(v.state, s)
	v.address = protocol.Address{Prefix: prefix, Name: v.name, Version: s.Version}
	v.state, v.heardAt, v.outdated = s, time.Now(), ""
	v.lastCancel.see(s, v.heardAt)
	for _, o := range v.orders {
		o.see(s, v.heardAt)
	}
	v.notify()
	return nil
}

// receiveConnection settles nothing: a vehicle drives on without its link, and an old connection's will can come after a new one's ONLINE.
func (v *vehicle) receiveConnection(prefix string, payload []byte) error {
	c, err := protocol.ParseConnection(v.name, payload)
	if err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	// What a vehicle left retained under an earlier version's topic must not take the place of its present one.
	if v.address.Prefix == "" || c.State == protocol.Online && v.connection != protocol.Online {
		v.address = protocol.Address{Prefix: prefix, Name: v.name, Version: c.Version}
	}
	if prefix != v.address.Prefix || c.State == v.connection {
		return nil
	}
	v.journal.add("connection", map[string]any{"connectionState": c.State})
	if v.connection, v.outdated = c.State, ""; c.State != protocol.Online {
		v.outdated = "its connection is " + c.State
	}
	v.heardAt = time.Time{}
	return nil
}

func (v *vehicle) refuseMessage(kind string, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	why := fmt.Sprintf("its last %s was refused: %.300s", kind, err)
	if kind == protocol.StateTopic {
		v.outdated, v.heardAt = why, time.Time{}
	}
	if time.Since(v.warnedAt) >= time.Minute {
		v.warnedAt = time.Now()
		v.log.Warn(why, "vehicle", v.name)
	}
}

// isFresh needs the lock.
func (v *vehicle) isFresh() bool { return time.Since(v.heardAt) < freshFor }

// requestState asks the vehicle for its state, unless that was just done. Unlike an order, this is safe to repeat.
func (v *vehicle) requestState() {
	v.sendInstant(func(now time.Time) (_ protocol.Instant, sends bool) {
		if v.address.Prefix == "" || now.Sub(v.requestedAt) < requestGap {
			return protocol.Instant{}, false
		}
		v.requestedAt = now
		return protocol.StateRequest(v.address, v.instantHeader, now, v.state), true
	})
}

// notify needs the lock.
func (v *vehicle) notify() {
	if v.changed != nil {
		close(v.changed)
		v.changed = nil
	}
}

// nextChange needs the lock.
func (v *vehicle) nextChange() <-chan struct{} {
	if v.changed == nil {
		v.changed = make(chan struct{})
	}
	return v.changed
}

// await calls holds, under the lock, after each change, until it is true or the time is up.
func (v *vehicle) await(ctx context.Context, span time.Duration, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, span)
	defer cancel()
	for {
		v.mu.Lock()
		ok, changed := holds(), v.nextChange()
		v.mu.Unlock()
		if ok {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
