package wal

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// idle trims, and makes the flushes that the log asks for by itself. It fails if those never end.
func (o *owner) idle(t *testing.T, trim Position) {
	for range 10 {
		synctest.Wait()
		if o.Trim(trim); o.End() == o.Flushed() {
			return
		}
		o.commit()
	}
	t.Fatal("an idle log keeps writing")
}

func TestNoFileHasWhatWasWrittenBeforeATrimmedGeneration(t *testing.T) {
	for name, batches := range map[string]int{"quiet": 0, "with recycled files": 40} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs, secret := vfs.NewCrashableMem(), []byte("the driver's name")
				o := mustOpen(t, fs)
				defer o.Close()
				for range batches + 1 {
					o.Trim(o.End())
					o.Append(bytes.Repeat(secret, 600))
					o.commit()
					synctest.Wait()
				}
				holders := func() (names []string) {
					for name, data := range imageOf(t, fs) {
						if bytes.Contains(data, secret) {
							names = append(names, name)
						}
					}
					return names
				}
				o.idle(t, o.Renew())
				require.NotEmpty(t, holders())
				o.records = nil
				o.commit(100)
				o.idle(t, o.Renew())
				require.Empty(t, holders())

				again := mustOpen(t, fs.CrashClone(vfs.CrashCloneCfg{}))
				defer again.Close()
				requireSame(t, o.records, slices.Clone(again.records))
			})
		})
	}
}
