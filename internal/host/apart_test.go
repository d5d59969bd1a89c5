package host_test

import (
	"testing"
	"time"

	"github.com/tessel-freight/tessel/internal/host"
)

func TestAWaitForAnAppsChildIsNoHang(t *testing.T) {
	run(t, func(_ *testing.T, s *site) {
		a := s.start("a", func(c *host.Config) { c.Kinds[0].Trouble = func() string { return "" } })
		a.save(box, script{Note: "sound", Sleep: 40 * time.Second})
	})
}
