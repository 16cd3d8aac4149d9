#!/usr/bin/env bash
# Runs a script of this directory in a QEMU guest with Linux's simulated radios (mac80211_hwsim).
# The guest has no network device, and the host loads no module. docs/operating/wifi.md has the details.
#
# Usage: run.sh RELEASE_ARCHIVE OUTPUT_DIRECTORY [SCRIPT]
#   SCRIPT          test_deployment.py (the default), test_systemd.py or compare_modes.py
#   KERNEL_PACKAGE  a Debian kernel meta-package (default: linux-image-6.12-amd64)
# Requires Debian 12 on x86-64, with Java under /usr and the packages that .ci/release lists for hwsim.
set -euo pipefail
(($# >= 2)) || { sed -n '5,8s/^# //p' "$0" >&2; exit 2; }
source_directory=$(dirname "$(readlink -f "$0")")
release_archive=$(readlink -f "$1")
script_name=${3:-test_deployment.py}
java_home=$(dirname "$(dirname "$(readlink -f /usr/bin/java)")")
meta_package=${KERNEL_PACKAGE:-linux-image-6.12-amd64}
mkdir -p "$2"
cd "$2"
package_root=$PWD/$meta_package

download_packages() {
  local kernel_package package_file
  kernel_package=$(apt-cache depends "$meta_package" | awk '$1 == "Depends:" { print $2 }')
  apt-get download -qq -o APT::Sandbox::User=root "$kernel_package" busybox-static udev wireless-regdb
  for package_file in "$kernel_package"_*.deb busybox-static_*.deb udev_*.deb wireless-regdb_*.deb; do
    dpkg -x "$package_file" "$package_root.new"
    rm "$package_file"
  done
  depmod -b "$package_root.new" "$(ls "$package_root.new/lib/modules")"
  mv "$package_root.new" "$package_root"
}

build_initramfs() {
  local module_file module_name
  rm -rf guest-root
  mkdir -p guest-root/{boot,etc,firmware,modules,opt/guardmesh,scripts}
  cp "$package_root"/bin/{busybox,udevadm} guest-root/boot
  cp -r /etc/java-*-openjdk guest-root/etc
  cp "$package_root/lib/firmware/regulatory.db-debian" guest-root/firmware/regulatory.db
  cp "$package_root/lib/firmware/regulatory.db.p7s-debian" guest-root/firmware/regulatory.db.p7s
  cp "$source_directory"/*.py guest-root/scripts
  cp "$source_directory/init" guest-root
  cp "$release_archive" guest-root/guardmesh-VERSION.tar.gz
  tar -xzf "$release_archive" -C guest-root/opt/guardmesh --strip-components=1
  modprobe -d "$package_root" -S "$kernel_version" --show-depends -a \
    virtio_pci 9pnet_virtio 9p dummy veth mac80211_hwsim |
    awk '$1 == "insmod" && !seen[$2]++ { print $2 }' | while read -r module_file; do
    module_name=$(basename "${module_file%.xz}")
    xz -dcf "$module_file" >"guest-root/modules/$module_name"
    echo "$module_name" >>guest-root/modules/order
  done
  (cd guest-root && find . | cpio --quiet -o -H newc -R 0:0) >initramfs.cpio
}

[[ -d $package_root ]] || download_packages
kernel_version=$(ls "$package_root/lib/modules")
build_initramfs
# With -icount, the guest's clock advances by 1 ns for each instruction, so that media deadlines
# do not depend on the speed or load of the host.
timeout --foreground 3600 qemu-system-x86_64 -accel tcg -icount shift=0,sleep=off -m 2048 \
  -nic none -display none -monitor none -serial stdio -no-reboot \
  -kernel "$package_root/boot/vmlinuz-$kernel_version" -initrd initramfs.cpio \
  -append "console=ttyS0 loglevel=1 panic=-1 mitigations=off \
    firmware_class.path=/firmware JAVA_HOME=$java_home SCRIPT_NAME=$script_name" \
  -virtfs local,path=/usr,mount_tag=usr,security_model=none,readonly=on,multidevs=remap \
  </dev/null | tee console.log
grep -q '^guest exit code 0' console.log
