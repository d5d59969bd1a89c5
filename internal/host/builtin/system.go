package builtin

import "github.com/tessel-freight/tessel/internal/core/kind"

func (t Target) system(name string) kind.System {
	return kind.System{
		Name: t.System, KeyHome: t.KeyHome, Window: t.RemembersKeys,
		Call: kind.TargetAddress(name, t.URL), Check: kind.TargetAddress(name, t.CheckURL), Former: kind.TargetAddress(name, t.MovedFrom),
	}
}
