package nodetest

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Loss returns the site's record, once every shard has a leader.
func (s *Site) Loss() (loss *tesselv1.Loss) {
	s.T.Helper()
	s.insist(func(admin tesselv1.AdminClient) (err error) {
		loss, err = admin.GetLoss(s.T.Context(), new(tesselv1.GetLossRequest))
		return err
	})
	return loss
}

// CloseLoss closes it as soon as no tractor is awaited, with the keys that outside systems have seen.
func (s *Site) CloseLoss(keys ...string) {
	s.T.Helper()
	s.closeLoss(&tesselv1.CloseLossRequest{Keys: keys, NoKeysMissing: len(keys) == 0})
}

// WriteOff is CloseLoss, and goes on without the files that have no copy left.
func (s *Site) WriteOff(keys ...string) *tesselv1.Loss {
	s.T.Helper()
	return s.closeLoss(&tesselv1.CloseLossRequest{Keys: keys, NoKeysMissing: len(keys) == 0, WriteOff: true})
}

func (s *Site) closeLoss(req *tesselv1.CloseLossRequest) (loss *tesselv1.Loss) {
	s.T.Helper()
	req.LossUnixMs, req.By, req.Reason = s.Loss().UnixMs, "ops", "I asked"
	s.insist(func(admin tesselv1.AdminClient) (err error) {
		loss, err = admin.CloseLoss(s.T.Context(), req)
		return err
	})
	return loss
}

// AllowUndated lets requests with no date run after the last loss.
func (s *Site) AllowUndated() {
	s.T.Helper()
	req := &tesselv1.AllowUndatedRequest{LossUnixMs: s.Loss().UnixMs, By: "ops", Reason: "nobody retries"}
	s.insist(func(admin tesselv1.AdminClient) error {
		_, err := admin.AllowUndated(s.T.Context(), req)
		return err
	})
}

func (s *Site) insist(call func(tesselv1.AdminClient) error) {
	s.T.Helper()
	c := s.Client()
	defer c.Close()
	err := call(c.Admin())
	for end := time.Now().Add(time.Minute); err != nil && time.Now().Before(end); err = call(c.Admin()) {
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(s.T, err)
}
