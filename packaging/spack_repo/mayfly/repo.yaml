repo:
  namespace: mayfly
  api: v2.0
