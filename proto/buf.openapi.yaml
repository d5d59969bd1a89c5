version: v2
plugins:
  - local: protoc-gen-openapiv2
    out: .
    strategy: all
    opt:
      - grpc_api_configuration=http.yaml
      - allow_merge=true
      - json_names_for_fields=false
      - disable_default_errors=true
      - openapi_naming_strategy=simple
      - simple_operation_ids=true
