package peer

import (
	"os"

	"github.com/nats-io/nats-server/v2/server"
	"go.etcd.io/etcd/server/v3/etcdmain"
)

// ServeIfAsked runs a NATS or etcd server and exits, if those are the program's
// arguments. The servers are children of the running executable, which must call it first.
func ServeIfAsked(args []string) error {
	switch {
	case len(args) > 1 && args[0] == "etcd":
		etcdmain.Main(args)
	case len(args) == 2 && args[0] == "nats":
		if err := serveNATS(args[1]); err != nil {
			return err
		}
	default:
		return nil
	}
	os.Exit(0)
	return nil
}

func serveNATS(config string) error {
	options, err := server.ProcessConfigFile(config)
	if err != nil {
		return err
	}
	s, err := server.NewServer(options)
	if err != nil {
		return err
	}
	s.ConfigureLogger()
	s.Start()
	s.WaitForShutdown()
	return nil
}
