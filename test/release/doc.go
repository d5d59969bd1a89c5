// Package release tests upgrades: of Tessel, from what its first release wrote and
// with that release's own programs, and of an application from one version to the next.
package release
