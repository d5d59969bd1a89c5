package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/dispatch"
	"github.com/tessel-freight/tessel/internal/folder"
	"github.com/tessel-freight/tessel/internal/gateway"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/roster"
	"github.com/tessel-freight/tessel/internal/route"
	"github.com/tessel-freight/tessel/internal/store"
	"github.com/tessel-freight/tessel/internal/subject"
)

func (n *Node) startServer() error {
	cfg := &n.cfg
	owner := folder.Owner{Cluster: cfg.Cluster, Site: cfg.Site, Name: cfg.Name, Layout: cfg.layout()}
	data, err := folder.Open(cfg.Env.FS, cfg.DataDir, cfg.Env.Machine, owner, n.boot)
	if err != nil {
		return err
	}
	n.onClose(data.Close)
	state, err := store.Open(store.Config{FS: cfg.Env.FS, Dir: data.Path("store"), Site: cfg.Site, Log: cfg.Log, Fatal: n.fail})
	if err != nil {
		return err
	}
	n.onClose(state.Close)
	peers, err := n.listen("peers", cfg.PeerListen)
	if err != nil {
		return err
	}
	api, err := n.listen("the API", cfg.APIListen)
	if err != nil {
		return err
	}
	err = n.assemble(peers, data, &pb.Presence{
		Class: tesselv1.HostClass_SERVER, Rack: cfg.Rack, StoppedBoots: data.StoppedBoots,
		ApiAddress:  cmp.Or(cfg.APIAdvertise, api.Addr().String()),
		PeerAddress: cmp.Or(cfg.PeerAdvertise, cfg.addresses()[cfg.Name], peers.Addr().String()),
	})
	if err != nil {
		return err
	}
	n.groups.attach(data, state)
	n.onClose(n.groups.close)
	n.run(n.groups)
	door, err := gateway.Start(gateway.Config{
		Site: cfg.Site, Shards: cfg.Shards, Backend: backend{n.dispatcher, n.router, n.roster}, Listener: api, Env: cfg.Env, Log: cfg.Log,
	})
	if err != nil {
		return err
	}
	n.onClose(door.Close)
	return nil
}

func (n *Node) listen(purpose, address string) (net.Listener, error) {
	listener, err := n.cfg.Env.Net.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("listening for %s: %w", purpose, err)
	}
	n.onClose(func() error {
		// Its user has closed it already, unless the start failed.
		if err := listener.Close(); !errors.Is(err, net.ErrClosed) {
			return err
		}
		return nil
	})
	return listener, nil
}

// deliver takes parcels to the shard of their receiver or key. Those for
// another site stay in their outbox.
func (n *Node) deliver(parcels *pb.Parcels, done func(*pb.Result)) {
	if to := parcels.GetTo(); to != "" {
		if id, _ := subject.Parse(to); id.Site != n.cfg.Site {
			done(nil)
			return
		}
	}
	shard := subject.Shard(cmp.Or(parcels.GetTo(), parcels.GetKey()), n.cfg.Shards)
	n.router.Submit(shard, &pb.Command{Command: &pb.Command_Deliver{Deliver: parcels}}, done)
}

// backend is the site as the gateway needs it.
type backend struct {
	*dispatch.Dispatcher
	*route.Router
	roster *roster.Roster
}

func (b backend) Routes() *tesselv1.Routes { return b.roster.View().Routes }
