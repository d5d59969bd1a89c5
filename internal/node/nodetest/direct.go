package nodetest

import (
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Direct calls one machine's API, with no retries and no credential.
func (s *Site) Direct(machine string) tesselv1.SubjectsClient {
	conn, err := grpc.NewClient("passthrough:///"+machine+":2",
		grpc.WithContextDialer(s.Net.Boot("direct").Dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(s.T, err)
	s.T.Cleanup(func() { _ = conn.Close() })
	return tesselv1.NewSubjectsClient(conn)
}
