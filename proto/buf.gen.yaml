version: v2
plugins:
  - local: protoc-gen-go
    out: ..
    opt: module=github.com/tessel-freight/tessel
  - local: protoc-gen-go-vtproto
    out: ..
    opt: [module=github.com/tessel-freight/tessel, features=marshal+unmarshal+unmarshal_unsafe+size+clone]
  - local: protoc-gen-go-grpc
    out: ..
    opt: module=github.com/tessel-freight/tessel
  - local: protoc-gen-grpc-gateway
    out: ..
    opt: [module=github.com/tessel-freight/tessel, grpc_api_configuration=http.yaml]
