// Package release tests upgrades: of Tessel, from what its releases wrote and
// under their tractors, and of an application from one version to the next.
package release
