// Package image runs a site from the container image's own files, as deploy/kubernetes.yaml says to.
package image
