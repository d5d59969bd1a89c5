module github.com/tessel-freight/tessel

go 1.26
