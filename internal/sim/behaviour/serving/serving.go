// Package serving runs a scenario's kind on a server. It is apart from behaviour so that a simulated tractor links no server.
package serving

import (
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/outside"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// Server is a node with the product's default settings, which hosts the kind.
type Server struct {
	*node.Process
	system *outside.Client
}

// Config says who one of a plan's servers is, given the peer addresses
// of all. The caller adds its data folder, API address, machine and log.
func Config(plan *scenario.Plan, number uint32, peers []string) node.Config {
	site := plan.Sites[plan.SiteOfServer(number)]
	cfg := node.Config{Cluster: scenario.Kind, Site: site.Name, Name: plan.ServerName(number), PeerListen: peers[number]}
	cfg.Room, cfg.Far = plan.Rooms[number].Name, plan.Rooms[number].RTT > 0
	for _, server := range site.Servers {
		cfg.Servers = append(cfg.Servers, node.Member{Name: plan.ServerName(server), Address: peers[server]})
	}
	return cfg
}

// Start adds the kind to cfg, and starts a node.
func Start(cfg node.Config, plan *scenario.Plan, outsideAddress string, liftTime behaviour.LiftTime) (*Server, error) {
	system := outside.NewClient(cfg.Env.Net, outsideAddress)
	kind, err := behaviour.Hosted(plan, system, liftTime)
	if err != nil {
		return nil, err
	}
	cfg.Kinds = append(cfg.Kinds, kind)
	n, err := node.Start(cfg)
	if err != nil {
		return nil, err
	}
	return &Server{n, system}, nil
}

// LostReply reports whether the server sent a call under a key, and got no answer.
func (s *Server) LostReply(key string) bool { return s.system.LostReply(key) }

// Close stops the node. To the rest of its site it is a crash.
func (s *Server) Close() error {
	defer s.system.Close()
	return s.Process.Close()
}
