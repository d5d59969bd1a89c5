// Package outside is the stand-in for cranes and other systems on which
// commitments are carried out, and the client by which hosts reach it.
//
// The system runs every action that it is sent, duplicates included, unless a
// look-up has closed the action's key. Both ends speak net/rpc, which never
// sends a request twice.
package outside

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/rpc"
	"sync"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

const service = "Desk"

// Request is an action, or a question about one.
type Request struct {
	Key, Commitment string
	Epoch           uint64
	// Token is empty unless the action is long.
	Token string
	// Order is a record.Order.
	Order []byte
	// Began, if set, is recorded in place of the time at which the action arrives.
	Began record.Time
}

// Finding is the system's answer.
type Finding uint8

// The findings.
const (
	Closed Finding = iota
	Ran
	AtWork
	// Busy leaves a stop unanswered.
	Busy
)

// System is a running outside system.
type System struct {
	listener net.Listener
	group    *syncx.Group
	part     *record.Writer
	desk     *desk
}

// Start listens on the machine, and writes each action to a new part of the record.
func Start(machine env.Env, address string, evidence *record.Record) (*System, error) {
	listener, err := machine.Net.Listen(address)
	if err != nil {
		return nil, err
	}
	part, err := evidence.Create("outside", record.Live)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	s := &System{listener: listener, group: syncx.NewGroup(), part: part}
	server := rpc.NewServer()
	s.desk = &desk{ctx: s.group.Context(), group: s.group, clock: machine.Clock, part: part, ran: map[string]bool{}}
	if err := errors.Join(server.RegisterName(service, s.desk), server.RegisterName(previousService, previousDesk{s.desk})); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.group.Go(func(context.Context) { s.accept(server) })
	return s, nil
}

// Address is where the system listens.
func (s *System) Address() string { return s.listener.Addr().String() }

// Close stops the system, and ends its part of the record.
func (s *System) Close() error {
	err := s.listener.Close()
	s.group.Stop()
	return errors.Join(err, s.part.Close())
}

func (s *System) accept(server *rpc.Server) {
	for {
		conn, err := s.listener.Accept()
		if err != nil {
			return
		}
		stop := context.AfterFunc(s.group.Context(), func() { conn.Close() })
		s.group.Go(func(context.Context) {
			defer stop()
			server.ServeConn(conn)
		})
	}
}

// desk holds the methods that are called over the network.
type desk struct {
	ctx   context.Context
	clock env.Clock
	part  *record.Writer
	group *syncx.Group

	reporting atomic.Pointer[Reporting]
	hauling   atomic.Int64
	// hauled has the keys of the long actions that have succeeded.
	hauled sync.Map
	// brakes has those of the long actions that have begun, by their keys.
	brakes sync.Map

	mu sync.Mutex
	// ran is false for a closed key.
	ran map[string]bool
}

// Do runs an action, unless its key is closed.
func (d *desk) Do(request Request, found *Finding) error {
	order, ok := record.ParseOrder(request.Order)
	if !ok {
		return errors.New("this is not an order")
	}
	ran := d.decide(request.Key, true)
	d.part.Write(&record.Action{
		At: cmp.Or(request.Began, record.TimeOf(d.clock.Now())), Step: order.Step,
		Key: request.Key, Commitment: request.Commitment, Epoch: request.Epoch, TurnedAway: !ran,
	})
	switch {
	case !ran:
	case request.Token != "":
		d.startHaul(request, order)
		*found = AtWork
	case order.Takes > 0 && !syncx.Sleep(d.ctx, order.Takes):
		return d.ctx.Err()
	default:
		*found = Ran
	}
	return nil
}

// Check says whether a key has run. If it has not, it never will.
func (d *desk) Check(request Request, found *Finding) error {
	switch _, hauled := d.hauled.Load(request.Key); {
	case !d.decide(request.Key, false):
	case request.Token != "" && !hauled:
		*found = AtWork
	default:
		*found = Ran
	}
	return nil
}

// decide lets the first word on a key stand.
func (d *desk) decide(key string, runs bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if ran, known := d.ran[key]; known {
		return ran
	}
	d.ran[key] = runs
	return runs
}
