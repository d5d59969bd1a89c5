version: v2
clean: true
inputs:
  - directory: ../../proto
    paths: [../../proto/tessel/v1]
plugins:
  - local: protoc-gen-es
    out: gen
    opt: [target=js, import_extension=js]
