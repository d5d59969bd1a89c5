package loadgen

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// patience is how long the client may keep trying one request.
	patience = time.Minute
	// settleTime is how long a request waits for its settlement.
	settleTime   = 20 * time.Second
	greetTimeout = 5 * time.Second
)

// tesselStore drives the built-in kind through the public client.
type tesselStore struct {
	client *client.Client
	prefix string
	target string
	// requests are reused, since the client copies them.
	requests sync.Pool
}

// name is quicker than a list of names, which would not fit the processor's cache.
func (s *tesselStore) name(subject int) string {
	var room [96]byte
	return string(strconv.AppendInt(append(room[:0], s.prefix...), int64(subject), 10))
}

// dial connects to a cluster. run keeps this run's subjects apart from those of others.
func dial(ctx context.Context, addresses []string, credential string, run uint64, action Action) (*tesselStore, error) {
	site, err := findSite(ctx, addresses, credential)
	if err != nil {
		return nil, err
	}
	s := &tesselStore{prefix: fmt.Sprintf("%s/log/bench-%016x-", site, run), target: action.Target()}
	s.requests.New = func() any { return &tesselv1.SendRequest{Command: "append.proto"} }
	s.client, err = client.New(addresses, client.WithMaxInFlight(MaxInFlight), client.WithCredential(credential))
	return s, err
}

func findSite(ctx context.Context, addresses []string, credential string) (site string, err error) {
	keys, err := pki.Load(env.Real(), pki.Files{Credential: credential})
	if err != nil {
		return "", err
	}
	for _, address := range addresses {
		if site, err = siteOf(ctx, keys, address); err == nil {
			return site, nil
		}
	}
	return "", refusal.New(refusal.Unavailable, "no server answered: %v", err)
}

// siteOf reads the routes with which a server opens a stream.
func siteOf(ctx context.Context, keys *pki.Keys, address string) (string, error) {
	conn, err := apiwire.Dial(env.Real().Net, keys, address)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	stream, err := tesselv1.NewSubjectsClient(conn).SendStream(ctx)
	if err != nil {
		return "", err
	}
	first, err := stream.Recv()
	return first.GetRoutes().GetSite(), err
}

func (s *tesselStore) Append(a Append, done func(Answer)) {
	event := tesselv1.Event{Type: "bench", Data: a.Payload}
	command := tesselv1.Append{Events: []*tesselv1.Event{&event}}
	if a.Conditional {
		command.ExpectedPosition = &a.After
	}
	var call tesselv1.Call
	var await time.Duration
	if a.Call != nil {
		call.Target, call.Data, call.Key = s.target, a.Call, a.Key
		command.Commitments, await = []*tesselv1.Call{&call}, settleTime
	}
	request, size := s.requests.Get().(*tesselv1.SendRequest), command.SizeVT()
	defer s.requests.Put(request)
	request.Subject, request.Data = s.name(a.Subject), slices.Grow(request.Data[:0], size)[:size]
	request.RequestId, request.AwaitSettlementMs = a.ID, uint32(await.Milliseconds())
	if _, err := command.MarshalToSizedBufferVT(request.Data); err != nil {
		done(Answer{Err: err})
		return
	}
	s.client.SendAsync(request, a.Due.Add(cmp.Or(a.Patience, patience)), func(receipt *tesselv1.Receipt) { done(answerOf(receipt)) })
}

func answerOf(receipt *tesselv1.Receipt) Answer {
	switch {
	case receipt.Status == tesselv1.Status_SAVED:
		events, _ := binary.Uvarint(receipt.Data) // A bad reply gives 0, which the ledger finds wrong.
		answer := Answer{Position: receipt.Position, Events: events}
		for _, settlement := range receipt.Settlements {
			answer.Result, answer.InDoubt, answer.Err = resultOf(settlement)
			answer.Late = answer.Err != nil && !settlement.State.Settled()
		}
		return answer
	case receipt.Refusal.GetCode() == string(refusal.WrongPosition):
		return Answer{Conflict: true}
	case receipt.Refusal != nil:
		late := receipt.Status == tesselv1.Status_UNKNOWN
		return Answer{Err: receipt.Refusal, Refused: !late && receipt.Refusal.Retryable(), Late: late}
	}
	return Answer{Err: errors.New("the receipt says " + receipt.Status.String())}
}

func resultOf(s *tesselv1.Settlement) (result []byte, inDoubt bool, err error) {
	switch {
	case s.State == tesselv1.CommitmentState_IN_DOUBT, s.Basis == tesselv1.Basis_KEY_CLOSED:
		return nil, true, nil
	case s.State != tesselv1.CommitmentState_FULFILLED:
		return nil, false, fmt.Errorf("its commitment is %v: %s", s.State, s.Reason)
	case s.Basis == tesselv1.Basis_LOOKUP:
		result, err = answerIn(s.Data)
		return result, false, err
	}
	return s.Data, false, nil
}

func (s *tesselStore) Read(ctx context.Context, subject int, each func(uint64, []byte)) error {
	reader := paging.Reader{API: s.client.API(), Timeout: patience}
	for entry, err := range reader.Journal(ctx, &tesselv1.ReadJournalRequest{Subject: s.name(subject)}) {
		if err != nil {
			return err
		}
		for _, event := range entry.Entry.GetEvents() {
			each(entry.Entry.Position, event.Data)
		}
	}
	return nil
}

// holder names a subject's host, or the leader of its shard if it has none: an idle subject whose run was fenced gets none until its next request.
func (s *tesselStore) holder(ctx context.Context, subject int) (string, error) {
	for {
		described, err := s.client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: s.name(subject)})
		if err != nil || described.Holder != nil {
			return described.GetHolder().GetName(), err
		}
		site, err := s.client.Admin().GetSite(ctx, new(tesselv1.GetSiteRequest))
		if err != nil {
			return "", err
		}
		for _, shard := range site.Shards {
			if shard.Shard == described.Shard && shard.Leader != "" {
				return shard.Leader, nil
			}
		}
		syncx.Sleep(ctx, time.Millisecond)
	}
}

// tesselSystem is a throwaway local cluster with its client.
type tesselSystem struct {
	*tesselStore
	cluster *devcluster.Cluster
	http    *HTTPTarget
}

// StartTessel starts three servers with default settings, as devcluster.Start does.
func StartTessel(ctx context.Context, shape Shape, cores [devcluster.Size][]int) (System, error) {
	return startLocal(ctx, shape, devcluster.Options{Cores: cores})
}

func startLocal(ctx context.Context, shape Shape, options devcluster.Options) (System, error) {
	http, targets, err := startTargets(shape.Action)
	if err != nil {
		return nil, err
	}
	options.Targets = targets
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return nil, errors.Join(err, http.Close())
	}
	store, err := dial(ctx, cluster.Addresses(), cluster.Credential, shape.Seed, shape.Action)
	if err != nil {
		return nil, errors.Join(err, cluster.Close(), http.Close())
	}
	return tesselSystem{store, cluster, http}, nil
}

func (t tesselSystem) Servers() (servers []*devcluster.Process) {
	for _, s := range t.cluster.Servers {
		servers = append(servers, s.Process)
	}
	return servers
}

func (t tesselSystem) Leader(ctx context.Context) (*devcluster.Process, error) {
	holder, err := t.holder(ctx, 0)
	if server := t.cluster.Server(holder); server != nil {
		return server.Process, nil
	}
	return nil, err
}

func (t tesselSystem) DiskBytes() (int64, error) { return t.cluster.DiskBytes() }

func (t tesselSystem) Close() error {
	t.client.Close()
	return errors.Join(t.cluster.Close(), t.http.Close())
}
