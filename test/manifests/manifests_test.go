// Package manifests checks deploy/kubernetes. It is a module of its own, so that the product does not depend on Kubernetes.
package manifests

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/apimachinery/pkg/util/yaml"
	security "k8s.io/pod-security-admission/api"
	admission "k8s.io/pod-security-admission/policy"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// objects returns the manifests' objects of one type. Any unknown or repeated field fails the test.
func objects[T runtime.Object](t *testing.T) (found []T) {
	scheme := runtime.NewScheme()
	if err := errors.Join(apps.AddToScheme(scheme), core.AddToScheme(scheme), policy.AddToScheme(scheme)); err != nil {
		t.Fatal(err)
	}
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	for _, file := range must(filepath.Glob("../../deploy/kubernetes/*.yaml")) {
		documents := yaml.NewYAMLReader(bufio.NewReader(bytes.NewReader(must(os.ReadFile(file)))))
		for filepath.Base(file) != "kustomization.yaml" {
			document, err := documents.Read()
			if errors.Is(err, io.EOF) {
				break
			}
			object, _, err := decoder.Decode(must(document, err), nil, nil)
			if err != nil {
				t.Fatalf("%s: %v", file, err)
			}
			if wanted, ok := object.(T); ok {
				found = append(found, wanted)
			}
		}
	}
	if len(found) == 0 {
		t.Fatalf("there is no %T", found)
	}
	return found
}

func flagOf(container core.Container, name string) string {
	for _, argument := range container.Args {
		if value, ok := strings.CutPrefix(argument, "--"+name+"="); ok {
			return value
		}
	}
	return ""
}

func hasPort(container core.Container, port intstr.IntOrString) bool {
	return slices.ContainsFunc(container.Ports, func(own core.ContainerPort) bool {
		return port == intstr.FromString(own.Name) || port == intstr.FromInt32(own.ContainerPort)
	})
}

func TestEveryPodIsRestrictedAndFitsTheProgram(t *testing.T) {
	program := filepath.Join(t.TempDir(), "shardline")
	build := exec.CommandContext(t.Context(), "go", "build", "-C", "../..", "-o", program, "./cmd/shardline")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	evaluator := must(admission.NewEvaluator(admission.DefaultChecks(), nil))
	restricted := security.LevelVersion{Level: security.LevelRestricted, Version: security.LatestVersion()}
	for _, set := range objects[*apps.StatefulSet](t) {
		pod, container := &set.Spec.Template, set.Spec.Template.Spec.Containers[0]
		if verdict := admission.AggregateCheckResults(evaluator.EvaluatePod(restricted, &pod.ObjectMeta, &pod.Spec)); !verdict.Allowed {
			t.Errorf("%s: %s", set.Name, verdict.ForbiddenDetail())
		}
		if !labels.SelectorFromSet(set.Spec.Selector.MatchLabels).Matches(labels.Set(pod.Labels)) {
			t.Errorf("%s does not select its own pods", set.Name)
		}
		// The flags are parsed before the help is printed.
		if output, err := exec.CommandContext(t.Context(), program, append(container.Args, "--help")...).CombinedOutput(); err != nil {
			t.Errorf("%s: %v: %s", set.Name, err, output)
		}
		if drain := flagOf(container, "drain-time"); drain != "" && float64(*pod.Spec.TerminationGracePeriodSeconds) <= must(time.ParseDuration(drain)).Seconds() {
			t.Errorf("%s is killed before its drain has ended", set.Name)
		}
		checkPorts(t, container)
		checkMounts(t, set)
	}
}

func checkPorts(t *testing.T, container core.Container) {
	for _, port := range container.Ports {
		flag := strings.Replace(port.Name, "link", "listen", 1)
		if intstr.Parse(strings.TrimPrefix(flagOf(container, flag), ":")) != intstr.FromInt32(port.ContainerPort) {
			t.Errorf("%s: --%s is not its port %d", container.Name, flag, port.ContainerPort)
		}
	}
	for _, probe := range []*core.Probe{container.LivenessProbe, container.ReadinessProbe} {
		if probe != nil && !hasPort(container, probe.HTTPGet.Port) {
			t.Errorf("%s lacks the port of its probe %s", container.Name, probe.HTTPGet.Path)
		}
	}
}

func checkMounts(t *testing.T, set *apps.StatefulSet) {
	volumes, container := map[string]bool{}, set.Spec.Template.Spec.Containers[0]
	for _, volume := range set.Spec.Template.Spec.Volumes {
		volumes[volume.Name] = true
	}
	for _, claim := range set.Spec.VolumeClaimTemplates {
		volumes[claim.Name] = true
	}
	for _, argument := range container.Args {
		path := argument[strings.Index(argument, "=")+1:]
		holds := func(mount core.VolumeMount) bool {
			return volumes[mount.Name] && strings.HasPrefix(path+"/", mount.MountPath+"/")
		}
		if filepath.IsAbs(path) && !slices.ContainsFunc(container.VolumeMounts, holds) {
			t.Errorf("%s: no volume holds %s", set.Name, path)
		}
	}
}

func TestServicesAndBudgetsLeadToPods(t *testing.T) {
	containers := map[*labels.Set]core.Container{}
	for _, set := range objects[*apps.StatefulSet](t) {
		for ordinal := int32(0); ordinal == 0 || set.Spec.Replicas != nil && ordinal < *set.Spec.Replicas; ordinal++ {
			pod := labels.Set(maps.Clone(set.Spec.Template.Labels))
			pod[apps.StatefulSetPodNameLabel] = fmt.Sprint(set.Name, "-", ordinal)
			containers[&pod] = set.Spec.Template.Spec.Containers[0]
		}
	}
	selected := func(name string, selector map[string]string) core.Container {
		for pod, container := range containers {
			if labels.SelectorFromSet(selector).Matches(pod) {
				return container
			}
		}
		t.Fatalf("%s selects no pod", name)
		return core.Container{}
	}
	for _, budget := range objects[*policy.PodDisruptionBudget](t) {
		selected(budget.Name, budget.Spec.Selector.MatchLabels)
	}
	for _, service := range objects[*core.Service](t) {
		for _, port := range service.Spec.Ports {
			if port.TargetPort == (intstr.IntOrString{}) {
				port.TargetPort = intstr.FromInt32(port.Port)
			}
			if !hasPort(selected(service.Name, service.Spec.Selector), port.TargetPort) {
				t.Errorf("the pods of %s lack its port %s", service.Name, port.Name)
			}
		}
	}
}

func TestKubernetesNeverStopsASecondBridgeAndNeedsThreeZones(t *testing.T) {
	sets := objects[*apps.StatefulSet](t)
	bridges := sets[slices.IndexFunc(sets, func(set *apps.StatefulSet) bool { return set.Name == "bridge" })].Spec
	if bridges.UpdateStrategy.Type != apps.OnDeleteStatefulSetStrategyType {
		t.Error("a rolling update ignores the disruption budget")
	}
	spread := bridges.Template.Spec.TopologySpreadConstraints[0]
	if spread.TopologyKey != core.LabelTopologyZone || spread.WhenUnsatisfiable != core.DoNotSchedule || spread.MinDomains == nil || *spread.MinDomains < 3 {
		t.Errorf("the bridges are spread by %+v", spread)
	}
}
