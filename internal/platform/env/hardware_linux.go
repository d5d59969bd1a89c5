package env

import (
	"crypto/sha256"
	"encoding/hex"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// serialFiles are where a PC, a device tree and a system on a chip give their serial numbers.
var serialFiles = []string{"class/dmi/id/product_uuid", "firmware/devicetree/base/serial-number", "devices/soc0/serial_number"}

// placeholderUUID is what many boards report when their maker has set none.
const placeholderUUID = "03000200-0400-0500-0006-000700080009"

func hardware() string {
	// Some containers are given a boot id of their own, while others run beside them on the same hardware.
	var mount unix.Statfs_t
	if unix.Statfs(bootIDFile, &mount) != nil || mount.Type != unix.PROC_SUPER_MAGIC {
		return ""
	}
	return hardwareIn("/sys")
}

// hardwareIn digests all the evidence there is, so one piece that two machines share does no harm.
func hardwareIn(sys string) string {
	evidence := adapterAddresses(sys)
	for _, name := range serialFiles {
		if serial := readAttribute(sys, name); strings.Trim(serial, "0fF-") != "" && serial != placeholderUUID {
			evidence = append(evidence, serial)
		}
	}
	if len(evidence) == 0 {
		return ""
	}
	slices.Sort(evidence)
	sum := sha256.Sum256([]byte(strings.Join(evidence, " ")))
	return hex.EncodeToString(sum[:16])
}

// adapterAddresses returns the addresses that makers gave to built-in network adapters.
// One that software set may come from the disk, and a USB adapter can be moved with it.
func adapterAddresses(sys string) (addresses []string) {
	const permanent, locallyAdministered = "0", 0x02
	adapters, _ := filepath.Glob(filepath.Join(sys, "class/net/*"))
	for _, adapter := range adapters {
		device, err := filepath.EvalSymlinks(filepath.Join(adapter, "device"))
		if err != nil || strings.Contains(device, "/usb") || readAttribute(adapter, "addr_assign_type") != permanent {
			continue
		}
		address, err := net.ParseMAC(readAttribute(adapter, "address"))
		if err == nil && address[0]&locallyAdministered == 0 && slices.Max(address) > 0 {
			addresses = append(addresses, address.String())
		}
	}
	return addresses
}

// readAttribute returns "" for a file that is missing, or that only root may read.
func readAttribute(dir, name string) string {
	value, _ := os.ReadFile(filepath.Join(dir, name))
	return strings.Trim(string(value), " \n\x00")
}
