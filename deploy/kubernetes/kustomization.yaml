# Three bridges. docs/containers.md says which Secrets and which ConfigMap to make first.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: shardline
resources:
  - bridges.yaml
  - services.yaml
  # For many phones and browsers.
  # - gateways.yaml
  # Best in another cluster, since it guards against the loss of this one.
  # - backup.yaml
images:
  - name: shardline
    newName: registry.example.org/shardline
    newTag: 0.11.2
